//! Catalogs of things that users cannot create here. Tools ask for them, and get no rows.

use ledgerline_catalog::Oid;

use crate::system_object::SystemRelation;

#[rustfmt::skip]
const ABSENT: &[(Oid, &str, &str)] = &[
    (2602, "pg_amop", "oid oid, amopfamily oid, amoplefttype oid, amoprighttype oid, \
        amopstrategy int2, amoppurpose char, amopopr oid, amopmethod oid, amopsortfamily oid"),
    (2603, "pg_amproc", "oid oid, amprocfamily oid, amproclefttype oid, amprocrighttype oid, \
        amprocnum int2, amproc regproc"),
    (2605, "pg_cast", "oid oid, castsource oid, casttarget oid, castfunc oid, castcontext char, \
        castmethod char"),
    (2607, "pg_conversion", "oid oid, conname name, connamespace oid, conowner oid, \
        conforencoding int4, contoencoding int4, conproc regproc, condefault bool"),
    (3466, "pg_event_trigger", "oid oid, evtname name, evtevent name, evtowner oid, evtfoid oid, \
        evtenabled char, evttags _text"),
    (12090, "pg_prepared_xacts", "transaction xid, gid text, prepared timestamptz, owner name, \
        database name"),
    (2328, "pg_foreign_data_wrapper", "oid oid, fdwname name, fdwowner oid, fdwhandler oid, \
        fdwvalidator oid, fdwacl _aclitem, fdwoptions _text"),
    (1417, "pg_foreign_server", "oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text, \
        srvversion text, srvacl _aclitem, srvoptions _text"),
    (3118, "pg_foreign_table", "ftrelid oid, ftserver oid, ftoptions _text"),
    (2613, "pg_largeobject", "loid oid, pageno int4, data bytea"),
    (2995, "pg_largeobject_metadata", "oid oid, lomowner oid, lomacl _aclitem"),
    
    (2617, "pg_operator", "oid oid, oprname name, oprnamespace oid, oprowner oid, oprkind char, \
        oprcanmerge bool, oprcanhash bool, oprleft oid, oprright oid, oprresult oid, oprcom oid, \
        oprnegate oid, oprcode regproc, oprrest regproc, oprjoin regproc"),
    (2753, "pg_opfamily", "oid oid, opfmethod oid, opfname name, opfnamespace oid, \
        opfowner oid"),
    (6243, "pg_parameter_acl", "oid oid, parname text, paracl _aclitem"),
    (3596, "pg_seclabel", "objoid oid, classoid oid, objsubid int4, provider text, label text"),
    (12099, "pg_seclabels", "objoid oid, classoid oid, objsubid int4, objtype text, \
        objnamespace oid, objname text, provider text, label text"),
    (3592, "pg_shseclabel", "objoid oid, classoid oid, provider text, label text"),
    (3381, "pg_statistic_ext", "oid oid, stxrelid oid, stxname name, stxnamespace oid, \
        stxowner oid, stxstattarget int4, stxkeys int2vector, stxkind _char, \
        stxexprs pg_node_tree"),
    (3576, "pg_transform", "oid oid, trftype oid, trflang oid, trffromsql regproc, \
        trftosql regproc"),
    (3600, "pg_ts_dict", "oid oid, dictname name, dictnamespace oid, dictowner oid, \
        dicttemplate oid, dictinitoption text"),
    (3601, "pg_ts_parser", "oid oid, prsname name, prsnamespace oid, prsstart regproc, \
        prstoken regproc, prsend regproc, prsheadline regproc, prslextype regproc"),
    (3764, "pg_ts_template", "oid oid, tmplname name, tmplnamespace oid, tmplinit regproc, \
        tmpllexize regproc"),
    (1418, "pg_user_mapping", "oid oid, umuser oid, umserver oid, umoptions _text"),
    (12327, "pg_user_mappings", "umid oid, srvid oid, srvname name, umuser oid, usename name, \
        umoptions _text"),
];

pub(super) fn relations() -> Vec<SystemRelation> {
    ABSENT.iter().map(|&(oid, name, columns)| SystemRelation::empty(oid, name, columns)).collect()
}
