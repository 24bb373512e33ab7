# HI4: a worker who was moved before the roster arrived stayed a dead contact

It has the cause and the fix of [HI2](HI2.md).
