// counter.js PORT PASSWORD STOP_FILE: uses ioredis until the file appears, and checks every answer.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const Redis = require("ioredis");

const [port, password, stopFile] = process.argv.slice(2);

async function count(client, key) {
  let least = 0;
  let unknown = 0;
  for (let last = false; !last; ) {
    last = fs.existsSync(stopFile);
    try {
      const value = await client.incr(key);
      assert.ok(least < value && value <= least + unknown + 1, `${key} went from ${least} to ${value}`);
      [least, unknown] = [value, 0];
    } catch (error) {
      if (last || !/^(UNAVAILABLE|UNKNOWN)/.test(error.message)) throw error;
      if (error.message.startsWith("UNKNOWN")) unknown++;
    }
  }
}

async function main() {
  // It would hide a closed connection by sending its commands again.
  const client = new Redis({ host: "127.0.0.1", port, password, retryStrategy: null });
  assert.match(JSON.stringify(await client.hello()), /"proto"[,:]3/);
  assert.equal(await client.set("js:lock", "me", "PX", 100000, "NX"), "OK");
  assert.deepEqual(await client.mget("js:lock", "js:none"), ["me", null]);
  assert.deepEqual(await client.multi().get("js:lock").del("js:lock").exec(), [[null, "me"], [null, 1]]);
  const counters = Array.from({ length: 32 }, (_, i) => count(client, `js:${i}`));
  console.log("running");
  await Promise.all(counters);
  await client.quit();
}

main();
