# K27: a false gap after both ends have lost their channel

It did not reproduce by itself. Its likely cause, the renumbering, is gone: see [GR12](GR12.md).
