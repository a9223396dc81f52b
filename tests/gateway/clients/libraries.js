// libraries.js PORT PASSWORD STOP_FILE: uses redlock and a rate limiter, with their default settings,
// until the file appears. It checks every answer.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const Redis = require("ioredis");
const Redlock = require("redlock");
const { RateLimiterRedis } = require("rate-limiter-flexible");

const [port, password, stopFile] = process.argv.slice(2);
const url = `redis://:${password}@127.0.0.1:${port}`;
const client = new Redis(url);
const redlock = new Redlock([client]);
const limiter = new RateLimiterRedis({ storeClient: new Redis(url), points: 3, duration: 3600 });

async function useRedlock(turn) {
  const resource = `js:match:${turn}`;
  const lock = await (await redlock.lock(resource, 60000)).extend(60000);
  await assert.rejects(redlock.lockWithOptions(resource, 1000, { retryCount: 0 }));
  assert.equal(await client.get(resource), lock.value);
  await lock.unlock();
  assert.equal(await client.exists(resource), 0);
}

async function limitRate(turn) {
  for (let points = 1; points <= 5; points++) {
    const [{ status, value, reason }] = await Promise.allSettled([limiter.consume(`player:${turn}`)]);
    assert.equal((value ?? reason).consumedPoints, points, reason);
    assert.equal(status, points <= 3 ? "fulfilled" : "rejected");
  }
}

async function repeat(step) {
  for (let turn = 1, last = false; !last; turn++) {
    last = fs.existsSync(stopFile);
    await step(turn);
  }
}

const runs = [useRedlock, limitRate].map(repeat);
console.log("running");
Promise.all(runs).then(() => process.exit(0));
