// libraries.js PORT PASSWORD STOP_FILE: uses redlock, Keyv and a rate limiter, with their default settings,
// until the file appears. It checks every answer.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const Redis = require("ioredis");
const Redlock = require("redlock");
const { createKeyv } = require("@keyv/redis");
const { RateLimiterRedis } = require("rate-limiter-flexible");

const [port, password, stopFile] = process.argv.slice(2);
const url = `redis://:${password}@127.0.0.1:${port}`;
const client = new Redis(url);
const redlock = new Redlock([client]);
const limiter = new RateLimiterRedis({ storeClient: new Redis(url), points: 3, duration: 3600 });
const keyv = createKeyv(url);

async function useRedlock(turn) {
  const resource = `js:match:${turn}`;
  const arena = `js:arena:${turn}`;
  const lock = await (await redlock.lock([resource, arena], 60000)).extend(60000);
  await assert.rejects(redlock.lockWithOptions(resource, 1000, { retryCount: 0 }));
  assert.deepEqual(await client.mget(resource, arena), [lock.value, lock.value]);
  await lock.unlock();
  assert.equal(await client.exists(resource, arena), 0);
}

async function limitRate(turn) {
  for (let points = 1; points <= 5; points++) {
    const [{ status, value, reason }] = await Promise.allSettled([limiter.consume(`player:${turn}`)]);
    assert.equal((value ?? reason).consumedPoints, points, reason);
    assert.equal(status, points <= 3 ? "fulfilled" : "rejected");
  }
}

// Keyv swallows errors, so only reading back shows that it has stored anything.
async function cacheMany(turn) {
  const keys = ["map", "rules", "prices"];
  await keyv.setMany(keys.map((key) => ({ key, value: turn, ttl: 60000 })));
  assert.deepEqual(await keyv.getMany(keys), [turn, turn, turn]);
  await keyv.deleteMany(keys);
  assert.deepEqual(await keyv.hasMany(keys), [false, false, false]);
}

async function repeat(step) {
  for (let turn = 1, last = false; !last; turn++) {
    last = fs.existsSync(stopFile);
    await step(turn);
  }
}

const runs = [useRedlock, limitRate, cacheMany].map(repeat);
console.log("running");
Promise.all(runs).then(() => process.exit(0));
