"""jobs.py PORT_A PORT_B PASSWORD STOP_FILE: gives Celery jobs through one gateway, for a worker on each,
until the file appears. It checks every result, and that no job has run twice."""

import os
import subprocess
import sys

import redis
from celery import Celery

is_worker = __name__ != "__main__"
port, other_port, password, stop_file = os.environ["JOBS"].split() if is_worker else sys.argv[1:]
url = f"redis://:{password}@127.0.0.1:{port}/0"
app = Celery("jobs", broker=url, backend=url)
client = redis.Redis.from_url(url)


@app.task(name="double")
def double(number: int) -> int:
    assert client.execute_command("ONCE", os.urandom(8), "SET", f"celery:ran:{number}", 1, "NX")
    return 2 * number


def start_worker(on_port: str) -> subprocess.Popen[bytes]:
    command = f"-m celery -A jobs worker -n w{on_port} --pool solo --loglevel error".split()
    settings = {"JOBS": f"{on_port} - {password} -", "C_FORCE_ROOT": "1"}
    return subprocess.Popen(
        [sys.executable, "-B", *command], cwd=os.path.dirname(__file__), env=os.environ | settings
    )


if not is_worker:
    workers = [start_worker(each) for each in (port, other_port)]
    try:
        first, last = 0, False
        while not last:
            last = os.path.exists(stop_file)
            numbers = range(first, first + 10)
            results = [double.delay(number) for number in numbers]
            assert [result.get(timeout=50) for result in results] == [2 * number for number in numbers]
            if first == 0:
                print("running", flush=True)
            first += len(numbers)
    finally:
        for worker in workers:
            worker.kill()
