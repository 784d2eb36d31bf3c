"""The rules. They read only the record, and share no logic or constant with the clients whose events they judge."""
