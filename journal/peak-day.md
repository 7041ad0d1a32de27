# The peak day on 48 machines

## Question

Do 48 machines of two cores in three zones carry 125,000 `long` sends/s through the loss and return of a zone, and 200,000/s, while workers
crash and a million waits expire? Where does the time go, and what is the machines' own floor? The nodes alone need 96 cores, so one machine cannot answer it.
The smallest cluster for it adds six generators and six machines of workers, each with eight cores, once the nodes are preloaded.
