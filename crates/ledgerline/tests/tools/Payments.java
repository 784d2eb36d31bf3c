// Follows a database with Debezium's embedded engine, and prints the key of each payment that it gets.
// Its arguments are the connector's properties, as name=value.

import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.io.StringReader;
import java.util.Properties;

public class Payments {
    public static void main(String[] arguments) throws Exception {
        var properties = new Properties();
        properties.load(new StringReader("""
            name=payments
            topic.prefix=ledger
            connector.class=io.debezium.connector.postgresql.PostgresConnector
            plugin.name=pgoutput
            offset.storage=org.apache.kafka.connect.storage.MemoryOffsetBackingStore
            offset.flush.interval.ms=100
            retriable.restart.connector.wait.ms=200
            converter.schemas.enable=false
            """ + String.join("\n", arguments)));
        DebeziumEngine.create(Json.class).using(properties).notifying(event -> {
            if (event.destination().equals("ledger.public.payments")) {
                System.out.println(event.key());
            }
        }).build().run();
        System.exit(1);
    }
}
