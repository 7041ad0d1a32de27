# Restart time

Measurements are in progress.
