//! SQL types, numbered as PostgreSQL numbers them.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{DomainType, FullType, Result, Text, Value, error};

pub type Oid = u32;

/// What overload resolution groups types by: `pg_type.typcategory`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Category {
    Array = b'A',
    Boolean = b'B',
    Composite = b'C',
    DateTime = b'D',
    Enum = b'E',
    Network = b'I',
    Numeric = b'N',
    Pseudo = b'P',
    String = b'S',
    Timespan = b'T',
    User = b'U',
    BitString = b'V',
    Unknown = b'X',
    Internal = b'Z',
}

macro_rules! types {
    ($($variant:ident $oid:literal $array:literal $name:literal $shown:literal
        $length:literal $category:ident,)*) => {
        /// A type without its modifier; a modifier is an `i32` in PostgreSQL's encoding.
        #[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        #[serde(into = "StoredType", try_from = "StoredType")]
        pub enum Type {
            /// An array of any number of dimensions. The element is never itself an array.
            Array(Arc<Type>),
            Enum(Arc<EnumType>),
            /// A table's row type, or a record whose fields are known.
            Composite(Arc<CompositeType>),
            Domain(Arc<DomainType>),
            $($variant,)*
        }

        impl Type {
            /// Every built-in type but the arrays.
            pub const BUILTIN: &[Type] = &[$(Type::$variant),*];

            pub fn oid(&self) -> Oid {
                match self {
                    $(Type::$variant => $oid,)*
                    Type::Array(element) => element.array_oid(),
                    Type::Enum(ty) => ty.oid,
                    Type::Domain(ty) => ty.oid,
                    Type::Composite(ty) => ty.oid,
                }
            }

            /// Returns the OID of arrays of this type, or 0 if there are none.
            pub fn array_oid(&self) -> Oid {
                match self {
                    $(Type::$variant => $array,)*
                    Type::Array(_) => 0,
                    Type::Enum(ty) => ty.array_oid,
                    Type::Domain(ty) => ty.array_oid,
                    Type::Composite(ty) => ty.array_oid,
                }
            }

            /// Returns the type's name as `pg_type.typname` has it, such as `int8` or `_text`.
            pub fn name(&self) -> String {
                match self {
                    $(Type::$variant => $name.into(),)*
                    Type::Array(element) => format!("_{}", element.name()),
                    Type::Enum(ty) => ty.name.clone(),
                    Type::Domain(ty) => ty.name.clone(),
                    Type::Composite(ty) => ty.name.clone(),
                }
            }

            /// Returns the type's length as `pg_type.typlen` has it, which is negative if the
            /// length varies.
            pub fn length(&self) -> i16 {
                match self {
                    $(Type::$variant => $length,)*
                    Type::Enum(_) => 4,
                    Type::Domain(ty) => ty.under.length(),
                    Type::Array(_) | Type::Composite(_) => -1,
                }
            }

            pub fn category(&self) -> Category {
                match self {
                    $(Type::$variant => Category::$category,)*
                    Type::Array(_) => Category::Array,
                    Type::Enum(_) => Category::Enum,
                    Type::Domain(ty) => ty.under.category(),
                    Type::Composite(_) => Category::Composite,
                }
            }

            /// Returns the built-in type with this `pg_type.typname`.
            pub fn from_name(name: &str) -> Option<Type> {
                match name {
                    $($name => Some(Type::$variant),)*
                    _ => Type::from_name(name.strip_prefix('_').filter(|n| !n.starts_with('_'))?)
                        .filter(|element| element.array_oid() != 0)
                        .map(Type::array),
                }
            }

            /// Returns the built-in type with this OID.
            pub fn from_oid(oid: Oid) -> Option<Type> {
                match oid {
                    0 => None,
                    $($oid => Some(Type::$variant),)*
                    _ => Type::BUILTIN.iter().find(|ty| ty.array_oid() == oid).cloned()
                        .map(Type::array),
                }
            }
        }

        /// Writes the type's name as messages have it, such as `bigint` or `text[]`.
        impl fmt::Display for Type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                match self {
                    $(Type::$variant => f.write_str($shown),)*
                    Type::Array(element) => write!(f, "{element}[]"),
                    Type::Enum(ty) => f.write_str(&ty.name),
                    Type::Domain(ty) => f.write_str(&ty.name),
                    Type::Composite(ty) => f.write_str(&ty.name),
                }
            }
        }
    };
}

types! {
    Bool 16 1000 "bool" "boolean" 1 Boolean,
    Bytea 17 1001 "bytea" "bytea" -1 User,
    Char 18 1002 "char" "\"char\"" 1 Internal,
    Name 19 1003 "name" "name" 64 String,
    Int8 20 1016 "int8" "bigint" 8 Numeric,
    Int2 21 1005 "int2" "smallint" 2 Numeric,
    Int2Vector 22 1006 "int2vector" "int2vector" -1 Array,
    Int4 23 1007 "int4" "integer" 4 Numeric,
    RegProc 24 1008 "regproc" "regproc" 4 Numeric,
    Text 25 1009 "text" "text" -1 String,
    Oid 26 1028 "oid" "oid" 4 Numeric,
    Xid 28 1011 "xid" "xid" 4 User,
    OidVector 30 1013 "oidvector" "oidvector" -1 Array,
    Json 114 199 "json" "json" -1 User,
    PgNodeTree 194 0 "pg_node_tree" "pg_node_tree" -1 Internal,
    Float4 700 1021 "float4" "real" 4 Numeric,
    Float8 701 1022 "float8" "double precision" 8 Numeric,
    Unknown 705 0 "unknown" "unknown" -2 Unknown,
    AclItem 1033 1034 "aclitem" "aclitem" 12 User,
    BpChar 1042 1014 "bpchar" "character" -1 String,
    Varchar 1043 1015 "varchar" "character varying" -1 String,
    Date 1082 1182 "date" "date" 4 DateTime,
    Time 1083 1183 "time" "time without time zone" 8 DateTime,
    Timestamp 1114 1115 "timestamp" "timestamp without time zone" 8 DateTime,
    TimestampTz 1184 1185 "timestamptz" "timestamp with time zone" 8 DateTime,
    Interval 1186 1187 "interval" "interval" 16 Timespan,
    Numeric 1700 1231 "numeric" "numeric" -1 Numeric,
    RegProcedure 2202 2207 "regprocedure" "regprocedure" 4 Numeric,
    RegOper 2203 2208 "regoper" "regoper" 4 Numeric,
    RegOperator 2204 2209 "regoperator" "regoperator" 4 Numeric,
    RegClass 2205 2210 "regclass" "regclass" 4 Numeric,
    RegType 2206 2211 "regtype" "regtype" 4 Numeric,
    Record 2249 2287 "record" "record" -1 Pseudo,
    Any 2276 0 "any" "\"any\"" 4 Pseudo,
    AnyArray 2277 0 "anyarray" "anyarray" -1 Pseudo,
    Void 2278 0 "void" "void" 4 Pseudo,
    Trigger 2279 0 "trigger" "trigger" 4 Pseudo,
    AnyElement 2283 0 "anyelement" "anyelement" 4 Pseudo,
    AnyNonArray 2776 0 "anynonarray" "anynonarray" 4 Pseudo,
    Uuid 2950 2951 "uuid" "uuid" 16 User,
    AnyEnum 3500 0 "anyenum" "anyenum" 4 Pseudo,
    Jsonb 3802 3807 "jsonb" "jsonb" -1 User,
    RegNamespace 4089 4090 "regnamespace" "regnamespace" 4 Numeric,
    RegRole 4096 4097 "regrole" "regrole" 4 Numeric,
    AnyCompatible 5077 0 "anycompatible" "anycompatible" 4 Pseudo,
    AnyCompatibleArray 5078 0 "anycompatiblearray" "anycompatiblearray" -1 Pseudo,
    Inet 869 1041 "inet" "inet" -1 Network,
    PgLsn 3220 3221 "pg_lsn" "pg_lsn" 8 User,
    Xid8 5069 271 "xid8" "xid8" 8 User,
    PgSnapshot 5038 5039 "pg_snapshot" "pg_snapshot" -1 User,
    TxidSnapshot 2970 2949 "txid_snapshot" "txid_snapshot" -1 User,
    TsVector 3614 3643 "tsvector" "tsvector" -1 User,
    JsonPath 4072 4073 "jsonpath" "jsonpath" -1 User,
    TsQuery 3615 3645 "tsquery" "tsquery" -1 User,
    RegConfig 3734 3735 "regconfig" "regconfig" 4 Numeric,
    Bit 1560 1561 "bit" "bit" -1 BitString,
    VarBit 1562 1563 "varbit" "bit varying" -1 BitString,
}

impl Type {
    /// Returns the type of arrays of this type. An array type is its own, since dimensions are no
    /// part of a type.
    pub fn array(self) -> Type {
        match self {
            Type::Array(_) => self,
            element => Type::Array(Arc::new(element)),
        }
    }

    /// Returns the element type of an array, an `int2vector` or an `oidvector`.
    pub fn element(&self) -> Option<&Type> {
        match self {
            Type::Array(element) => Some(element),
            Type::Int2Vector => Some(&Type::Int2),
            Type::OidVector => Some(&Type::Oid),
            _ => None,
        }
    }

    /// Returns an anonymous record type with these fields. Clients see it as `record`.
    pub fn record_of(fields: impl Into<Arc<[Field]>>) -> Type {
        Type::Composite(Arc::new(CompositeType {
            oid: Type::Record.oid(),
            array_oid: Type::Record.array_oid(),
            name: "record".into(),
            fields: fields.into(),
        }))
    }

    pub fn is_preferred(&self) -> bool {
        use Type::*;
        matches!(self, Bool | Text | Oid | Float8 | TimestampTz | Interval | Inet | VarBit)
    }

    pub fn is_integer(&self) -> bool {
        matches!(self, Type::Int2 | Type::Int4 | Type::Int8)
    }

    /// Tells whether this is a type of OID that is written as the name of what it identifies.
    pub fn is_reg(&self) -> bool {
        use Type::*;
        matches!(
            self,
            RegProc
                | RegProcedure
                | RegOper
                | RegOperator
                | RegClass
                | RegType
                | RegNamespace
                | RegRole
                | RegConfig
        )
    }

    /// Returns the type of each argument that a `VARIADIC` parameter of this type gathers.
    pub fn variadic_element(&self) -> Option<&Type> {
        match self {
            Type::AnyArray => Some(&Type::AnyElement),
            Type::AnyCompatibleArray => Some(&Type::AnyCompatible),
            Type::Array(element) => Some(element),
            _ => None,
        }
    }

    pub fn is_polymorphic(&self) -> bool {
        use Type::*;
        matches!(
            self,
            AnyElement | AnyArray | AnyNonArray | AnyEnum | AnyCompatible | AnyCompatibleArray
        )
    }

    /// Whether it is or holds a `record` whose fields may differ in type from one value to the next.
    pub fn has_unknown_fields(&self) -> bool {
        match self {
            Type::Record => true,
            Type::Array(element) => element.has_unknown_fields(),
            Type::Composite(ty) => ty.fields.iter().any(|field| field.ty.has_unknown_fields()),
            _ => false,
        }
    }

    /// Whether SQL may sort, group and index by this type.
    pub fn is_ordered(&self) -> bool {
        match self {
            Type::Json | Type::Void | Type::Trigger | Type::PgSnapshot | Type::TxidSnapshot => {
                false
            }
            Type::JsonPath => false,
            Type::Array(element) => element.is_ordered(),
            Type::Domain(ty) => ty.under.is_ordered(),
            Type::Composite(ty) => ty.fields.iter().all(|field| field.ty.is_ordered()),
            _ => true,
        }
    }
}

/// A [`Type`] as a stored record describes its fields. The encoding is positional, so new variants
/// go last; built-in types go by OID, so that their order in `Type` means nothing.
#[derive(Serialize, Deserialize)]
enum StoredType {
    Builtin(Oid),
    Array(Arc<Type>),
    Enum(Arc<EnumType>),
    Composite(Arc<CompositeType>),
    Domain(Arc<DomainType>),
}

impl From<Type> for StoredType {
    fn from(ty: Type) -> Self {
        match ty {
            Type::Array(element) => Self::Array(element),
            Type::Enum(ty) => Self::Enum(ty),
            Type::Domain(ty) => Self::Domain(ty),
            Type::Composite(ty) => Self::Composite(ty),
            builtin => Self::Builtin(builtin.oid()),
        }
    }
}

impl TryFrom<StoredType> for Type {
    type Error = &'static str;

    fn try_from(stored: StoredType) -> Result<Self, Self::Error> {
        match stored {
            StoredType::Builtin(oid) => Type::from_oid(oid).ok_or("no built-in type has this OID"),
            StoredType::Array(element) => Ok(Type::Array(element)),
            StoredType::Enum(ty) => Ok(Type::Enum(ty)),
            StoredType::Domain(ty) => Ok(Type::Domain(ty)),
            StoredType::Composite(ty) => Ok(Type::Composite(ty)),
        }
    }
}

/// One field of a row type. As elsewhere, a modifier is no part of a type, so it takes no part in
/// equality.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub struct Field {
    pub name: String,
    pub ty: Type,
    pub typmod: i32,
    /// In a table's row type, the id of its column, which outlasts a change of name. Like the
    /// modifier it takes no part in equality. It is not stored, as row types come from the catalog.
    #[serde(skip)]
    pub column: Option<usize>,
    /// `None` leaves it to the type. This too is neither compared nor stored.
    #[serde(skip)]
    pub collation: Option<crate::Collation>,
}

impl Field {
    /// A field whose type is all that is declared of it. One that copies a column or a value is made by [`Field::of`].
    pub fn new(name: impl Into<String>, ty: Type) -> Field {
        Field::of(name, FullType::plain(ty))
    }

    pub fn of(name: impl Into<String>, FullType { ty, typmod, collation }: FullType) -> Field {
        Field { name: name.into(), ty, typmod, column: None, collation }
    }

    pub fn full_type(&self) -> FullType {
        FullType { ty: self.ty.clone(), typmod: self.typmod, collation: self.collation }
    }
}

impl PartialEq for Field {
    fn eq(&self, other: &Field) -> bool {
        (&self.name, &self.ty) == (&other.name, &other.ty)
    }
}

impl std::hash::Hash for Field {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        (&self.name, &self.ty).hash(state);
    }
}

#[derive(Debug, Eq, Serialize, Deserialize)]
pub struct CompositeType {
    pub oid: Oid,
    pub array_oid: Oid,
    pub name: String,
    pub fields: Arc<[Field]>,
}

/// Two versions of a named type differ if a field has given way to another of its name and type.
impl PartialEq for CompositeType {
    fn eq(&self, other: &CompositeType) -> bool {
        let pairs = self.fields.iter().zip(&*other.fields);
        let mut columns = pairs.filter_map(|(a, b)| a.column.zip(b.column));
        (self.oid, self.array_oid, &self.name) == (other.oid, other.array_oid, &other.name)
            && self.fields == other.fields
            && (self.oid == Type::Record.oid() || columns.all(|(a, b)| a == b))
    }
}

impl std::hash::Hash for CompositeType {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        (self.oid, &self.name, &self.fields).hash(state);
    }
}

impl CompositeType {
    /// Returns a value of this type, from fields that have its types but not yet its modifiers.
    pub(crate) fn record(&self, mut values: Vec<Value>, explicit: bool) -> Result<Value> {
        for (value, field) in values.iter_mut().zip(self.fields.iter()) {
            *value = crate::apply_typmod(std::mem::take(value), &field.ty, field.typmod, explicit)?;
        }
        Ok(Value::record(self.fields.clone(), values))
    }
}

/// Two versions of one enum type, before and after `ALTER TYPE`, are equal.
#[derive(Debug, Serialize, Deserialize)]
pub struct EnumType {
    pub oid: Oid,
    pub array_oid: Oid,
    pub name: String,
    /// The enum's labels, in order of rank.
    pub labels: Vec<Arc<EnumLabel>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct EnumLabel {
    /// What rows and keys store, and what comparisons use, so it never changes. Ranks compare as
    /// byte strings. None is empty or ends in a zero, so there is always room for another between two.
    pub rank: Vec<u8>,
    pub name: Text,
}

impl EnumType {
    pub fn by_name(&self, name: &str) -> Result<Value> {
        let label = self.labels.iter().find(|label| label.name == name);
        label.map(|label| Value::Enum(label.clone())).ok_or_else(|| {
            error!(
                INVALID_TEXT_REPRESENTATION,
                "invalid input value for enum {}: \"{name}\"", self.name
            )
        })
    }

    pub fn by_rank(&self, rank: &[u8]) -> Result<Value> {
        match self.labels.binary_search_by_key(&rank, |label| &label.rank) {
            Ok(index) => Ok(Value::Enum(self.labels[index].clone())),
            Err(_) => Err(error!(DATA_CORRUPTED, "enum {} has no label {rank:?}", self.name)),
        }
    }
}

impl PartialEq for EnumType {
    fn eq(&self, other: &EnumType) -> bool {
        self.oid == other.oid
    }
}

impl Eq for EnumType {}

impl std::hash::Hash for EnumType {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.oid.hash(state);
    }
}
