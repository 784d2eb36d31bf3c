# W11607: nodes and a gateway could be issued one name

Found by a model that tested what the code assumes of its surroundings, on release 0.3.0. OpenSSL accepted both certificates for one host if the nodes had the name by a wildcard, had it in another spelling, or got it after the gateway.

It has the cause, the fix and the test of [W11112](W11112-certs-gave-a-gateway-a-nodes-name.md).
