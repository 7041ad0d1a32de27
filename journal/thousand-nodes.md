# A thousand nodes

## Question

Does a cluster of 1,000 nodes carry Zefra's load with 600 crashing workers through a storm, power losses, the loss of a tenth of its machines and ten slow ones,
with a clean check of its history? No check above 220 nodes has been clean. One machine holds about 48 real nodes, and the simulator has no sockets or TLS.
A rehearsal on 100 machines with a tenth of the load comes first, since the full run costs about 500 core-hours.
