// libraries.js PORT PASSWORD STOP_FILE: uses keyv, redlock and a rate limiter, with their default settings,
// until the file appears. It checks every answer.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const Redis = require("ioredis");
const Redlock = require("redlock");
const { Keyv } = require("keyv");
const { default: KeyvRedis } = require("@keyv/redis");
const { RateLimiterRedis } = require("rate-limiter-flexible");

const [port, password, stopFile] = process.argv.slice(2);
const url = `redis://:${password}@127.0.0.1:${port}`;
const client = new Redis(url);
const keyv = new Keyv(new KeyvRedis(url));
keyv.on("error", (error) => assert.fail(error));
const redlock = new Redlock([client]);
const limiter = new RateLimiterRedis({ storeClient: new Redis(url), points: 3, duration: 3600 });

async function useKeyv(turn) {
  const keys = Array.from({ length: 20 }, (_, n) => `item:${n}`);
  await keyv.setMany(keys.map((key) => ({ key, value: { key, turn }, ttl: 100000 })));
  assert.deepEqual(await keyv.getMany(keys), keys.map((key) => ({ key, turn })));
  assert.equal(await keyv.deleteMany(keys), true);
  assert.equal(await keyv.has(keys[0]), false);
}

async function useRedlock(turn) {
  const resources = [`js:match:${turn}`, "js:arena"];
  const lock = await (await redlock.lock(resources, 60000)).extend(60000);
  await assert.rejects(redlock.lockWithOptions("js:arena", 1000, { retryCount: 0 }));
  assert.deepEqual(await client.mget(resources), [lock.value, lock.value]);
  await lock.unlock();
  assert.equal(await client.exists(resources), 0);
}

async function limitRate(turn) {
  const tries = await Promise.allSettled(Array.from({ length: 5 }, () => limiter.consume(`player:${turn}`)));
  assert.deepEqual(tries.map((each) => (each.value ?? each.reason).consumedPoints), [1, 2, 3, 4, 5]);
  assert.equal(tries.filter((each) => each.status === "fulfilled").length, 3);
}

async function repeat(step) {
  for (let turn = 1, last = false; !last; turn++) {
    last = fs.existsSync(stopFile);
    await step(turn);
  }
}

const runs = [useKeyv, useRedlock, limitRate].map(repeat);
console.log("running");
Promise.all(runs).then(() => process.exit(0));
