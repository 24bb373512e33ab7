# K40: two contacts that both move beyond 12 zones lose each other

See [SE2](SE2.md).
