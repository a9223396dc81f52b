// jobs.js PORT_A PORT_B PASSWORD STOP_FILE: gives bee-queue jobs through one gateway, for a worker on each, until
// the file appears. It checks every result, and that no job has run twice.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const Queue = require("bee-queue");

const [portA, portB, password, stopFile] = process.argv.slice(2);
const queueOn = (port, isWorker) =>
  new Queue("mail", { redis: { host: "127.0.0.1", port, password }, isWorker, removeOnSuccess: true });

async function main() {
  const done = new Set();
  for (const port of [portA, portB]) {
    queueOn(port, true).process(2, async ({ data }) => {
      assert.ok(!done.has(data.number));
      done.add(data.number);
      return 2 * data.number;
    });
  }
  const queue = await queueOn(portA, false).ready();
  const results = new Map();
  queue.on("job succeeded", (id, result) => results.set(id, result));
  queue.on("job failed", (_, error) => assert.fail(error));
  for (let number = 0, last = false; !last; ) {
    last = fs.existsSync(stopFile);
    const jobs = [];
    while (jobs.length < 10) jobs.push(await queue.createJob({ number: number++ }).save());
    while (results.size < jobs.length) await new Promise((resume) => setTimeout(resume, 5));
    assert.deepEqual(results, new Map(jobs.map(({ id, data }) => [id, 2 * data.number])));
    results.clear();
    if (number === jobs.length) console.log("running");
  }
}

main().then(() => process.exit(0));
