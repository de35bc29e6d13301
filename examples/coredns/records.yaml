# Keys are relative to the prefix /skydns/, with the labels of a name reversed.
test/edge/api/1: '{"host": "192.0.2.10", "ttl": 5}'
test/edge/api/2: '{"host": "192.0.2.11", "ttl": 5}'
test/edge/www: '{"host": "192.0.2.20", "ttl": 5}'
