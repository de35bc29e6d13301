# Keys are relative to the prefix traefik/.
http/routers/site/rule: PathPrefix(`/`)
http/routers/site/service: blue
http/routers/site/middlewares/0: label
http/middlewares/label/headers/customResponseHeaders/X-Pool: blue
http/services/blue/loadBalancer/servers/0/url: http://127.0.0.1:9001
