"""Executes shipments until SIGTERM or Ctrl-C."""

import logging

from shipment import ship_order

import mailrun

if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO)
    mailrun.Worker([ship_order]).run()
