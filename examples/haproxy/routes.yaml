shop.test: blue
api.test: green
