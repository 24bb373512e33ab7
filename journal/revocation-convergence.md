# One list for every revocation

Phones return a file to a restored directory only if it has a revocation that the installed file lacks, and they compare one sum. Offices ([AD1](bugs/AD1.md)) and rotations ([NW2](bugs/NW2.md)) were not in that sum.

| Option | Result |
|---|---|
| Extend the sum on the phone | A phone with 0.5.0 never recognizes the new sum, and downloads the same file at every encounter |
| A phone refuses a file that lacks a revocation | The network splits until the merge, and the missed file no longer travels through updated phones |
| **The operator lists a derived number for each** | Works through phones with 0.5.0; 5 bytes each |

`RevocationConvergenceTest` runs two copies of the directory against real nodes, and merges only what phones return. With the phones' side of AD1, AD7, TR3 and TR7 already fixed, 6 of its 20 seeds still failed: one by [AD3](bugs/AD3.md). The other five led to [NW3](bugs/NW3.md), and passed with its fix and those of the merge. Release 0.5.0 fails 12 of the 20.

A run of 400 seeds then failed 10: three by [NW4](bugs/NW4.md), two by [NW5](bugs/NW5.md) and three by [NW6](bugs/NW6.md). In one, a node lost its fix because the fix of [TR2](bugs/TR2.md) compared serial numbers instead of files.
In one the test was wrong: it took an office that a file merely omits for a revoked one. The test keeps those ten seeds; `-DseedCount=N` runs more.
