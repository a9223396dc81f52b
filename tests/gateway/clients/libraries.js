// libraries.js PORT PASSWORD STOP_FILE: uses libraries for locks, sessions, caches and rate limits, with their
// default settings, until the file appears. It checks every answer.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const Redis = require("ioredis");
const Redlock = require("redlock");
const { RateLimiterRedis } = require("rate-limiter-flexible");
const { createKeyv } = require("@keyv/redis");
const { RedisStore: SessionStore } = require("connect-redis");
const { RedisStore: HitStore } = require("rate-limit-redis");
const { createClient } = require("redis");
const { Mutex } = require("redis-semaphore");

const [port, password, stopFile] = process.argv.slice(2);
const url = `redis://:${password}@127.0.0.1:${port}`;
const client = new Redis(url);
const redlock = new Redlock([client]);
const limiter = new RateLimiterRedis({ storeClient: new Redis(url), points: 3, duration: 3600 });
const keyv = createKeyv(url);
const nodeRedis = createClient({ url });
const sessions = new SessionStore({ client: nodeRedis });
const hits = new HitStore({ sendCommand: (...words) => client.call(...words) });

async function useRedlock(turn) {
  const resource = `js:match:${turn}`;
  const lock = await (await redlock.lock([resource, `js:arena:${turn}`], 60000)).extend(60000);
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

async function useMutex(turn) {
  const mutex = new Mutex(client, `guild:${turn}`);
  await mutex.acquire();
  const rival = new Mutex(client, `guild:${turn}`, { acquireAttemptsLimit: 1 });
  assert.equal(await rival.tryAcquire(), false);
  await mutex.release();
  assert.equal(await rival.tryAcquire(), true);
  await rival.release();
}

async function countHits(turn) {
  for (const total of [1, 2]) assert.equal((await hits.increment(`address:${turn}`)).totalHits, total);
}

async function keepSession(turn) {
  const session = { cookie: {}, turn };
  await sessions.set("visitor", session);
  await sessions.touch("visitor", session);
  assert.deepEqual(await sessions.get("visitor"), session);
  await sessions.destroy("visitor");
  assert.equal(await sessions.get("visitor"), null);
}

// Keyv swallows errors, so only reading back shows that it has stored anything.
async function cacheMany(turn) {
  const keys = ["map", "rules", "prices"];
  await keyv.setMany(keys.map((key) => ({ key, value: turn, ttl: 60000 })));
  assert.deepEqual(await keyv.getMany(keys), [turn, turn, turn]);
  await keyv.deleteMany(keys);
  assert.deepEqual(await keyv.hasMany(keys), [false, false, false]);
}

async function trade(turn) {
  const replies = await client.multi().decrby("js:gold", 5).hincrby("js:bag", "arrows", 1).exec();
  assert.deepEqual(replies, [[null, -5 * turn], [null, turn]]);
}

async function repeat(step) {
  for (let turn = 2, last = false; !last; turn++) {
    last = fs.existsSync(stopFile);
    await step(turn);
  }
}

async function main() {
  const steps = [useRedlock, useMutex, limitRate, countHits, keepSession, cacheMany, trade];
  await Promise.all([nodeRedis.connect(), hits.init({ windowMs: 3600000 })]);
  await Promise.all(steps.map((step) => step(1)));
  console.log("running");
  await Promise.all(steps.map(repeat));
}

main().then(() => process.exit(0));
