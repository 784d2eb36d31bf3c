\d
\dt
\dt *.changes
\di
\ds
\dv
\df
\df audit.*
\dT+
\dn
\du
\dp
\dd
\d customers
\d+ customers
\d invoices
\d "Invoice Lines"
\d audit.changes
\d owed
\d ticket
\d invoices_id_seq
\d invoices_recent
\d invoices_large
\d customers_pkey
\sf cents
