"""Runs examples/python-shipment from the wheel."""

import os
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

ROOT = Path(__file__).parents[3]
EXAMPLE = ROOT / "examples/python-shipment"


def test_shipment_is_delivered_once(cluster: None, tmp_path: Path, run_id: str) -> None:
    subprocess.run([ROOT / "scripts/create-wheel", "1.2.3-SNAPSHOT", tmp_path], check=True)
    wheel = tmp_path / "mailrun-1.2.3.dev0-py3-none-any.whl"
    pip = [sys.executable, "-m", "pip", "install", "--isolated", "--no-index", "--quiet"]
    subprocess.run([*pip, "--target", tmp_path / "packages", wheel], check=True)
    assert (tmp_path / "packages/mailrun/py.typed").exists()
    environment = os.environ | {"PYTHONPATH": str(tmp_path / "packages")}

    worker_command = [sys.executable, EXAMPLE / "worker.py"]
    with subprocess.Popen(worker_command, cwd=tmp_path, env=environment) as worker:
        try:
            shop_command = [sys.executable, EXAMPLE / "shop.py", run_id]
            outputs = [subprocess.check_output(shop_command, env=environment) for _ in range(2)]
        finally:
            worker.terminate()

    with closing(sqlite3.connect(tmp_path / "carrier.db")) as database:
        ((number,),) = database.execute("SELECT tracking_number FROM parcels").fetchall()
    expected = f"state='delivered', tracking_number='{number}', location='Leith', scan_count=3"
    assert all(expected in output.decode() for output in outputs)
    assert worker.returncode == 0
