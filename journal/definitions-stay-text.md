# Definitions stay text in the catalog

Views, checks, indexes and the like are still stored as SQL text. The rule that DDL must not change their meaning is
enforced around that text, in three places:

| Rule | Where |
|---|---|
| A new text claims all that it may name, so other sessions' DDL takes turns with it | `Catalog::references` |
| After a rename, names are written anew from what the binder saw them mean | `stored_sql::follow_changes` |
| Each text that DDL touched must bind as it did, or the DDL is refused | `meaning::confirm_kept` |

Storing bound trees would remove most of this code, and the refusals with it. It was put off because it changes the
catalog's format. A rolling upgrade has nodes of the older release reading the same catalog, so both forms would have
to be written and kept in step. A migration would also have to bind texts that older releases left broken.
