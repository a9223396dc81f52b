// libraries.js PORT PASSWORD STOP_FILE: uses redlock, Keyv, a rate limiter, a leaderboard and a semaphore, with
// their default settings, until the file appears. It checks every answer.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const Redis = require("ioredis");
const Redlock = require("redlock");
const { createKeyv } = require("@keyv/redis");
const { RateLimiterRedis } = require("rate-limiter-flexible");
const { Leaderboard } = require("redis-rank");
const { Semaphore } = require("redis-semaphore");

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

async function rankPlayers(turn) {
  const board = new Leaderboard(client, `js:board:${turn}`, { sortPolicy: "high-to-low", updatePolicy: "best" });
  await board.update(["ann", "bo", "cy"].map((id, index) => ({ id, value: 10 * (index + 1) })));
  await board.updateOne("ann", 25.5);
  await board.updateOne("cy", 1);
  const cy = { id: "cy", score: 30, rank: 1 };
  const ann = { id: "ann", score: 25.5, rank: 2 };
  assert.deepEqual(await board.top(2), [cy, ann]);
  assert.deepEqual(await board.find("ann"), ann);
  assert.deepEqual(await board.around("cy", 1), [cy, ann]);
}

async function takeSeats(turn) {
  const seat = () => new Semaphore(client, `js:table:${turn}`, 2, { acquireAttemptsLimit: 1, lockTimeout: 600000 });
  const seats = [seat(), seat(), seat()];
  const taken = await Promise.all(seats.map((each) => each.tryAcquire()));
  assert.equal(taken.filter(Boolean).length, 2);
  await seats[taken.indexOf(true)].release();
  assert.ok(await seats[taken.indexOf(false)].tryAcquire());
  await Promise.all(seats.map((each) => each.release()));
}

async function repeat(step) {
  for (let turn = 1, last = false; !last; turn++) {
    last = fs.existsSync(stopFile);
    await step(turn);
  }
}

const runs = [useRedlock, limitRate, cacheMany, rankPlayers, takeSeats].map(repeat);
console.log("running");
Promise.all(runs).then(() => process.exit(0));
