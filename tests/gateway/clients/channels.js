// channels.js APP PORT_A PORT_B PASSWORD STOP_FILE: runs two servers of Colyseus or of Socket.IO, one on each
// gateway and with their default settings, until the file appears. It checks everything that they deliver.
const assert = require("node:assert/strict");
const { fork } = require("node:child_process");
const { once } = require("node:events");
const fs = require("node:fs");
const http = require("node:http");
const { setTimeout: sleep } = require("node:timers/promises");

const [app, portA, portB, password, stopFile] = process.argv.slice(2);
const urlOf = (port) => `redis://:${password}@127.0.0.1:${port}`;

async function until(isDone) {
  while (!isDone()) await sleep(2);
}

async function listen(server) {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server.address().port;
}

// It plays a further turn after the file has appeared, so that one comes after the fault.
async function play(turn) {
  await turn(0);
  console.log("running");
  let number = 1;
  while (!fs.existsSync(stopFile)) await turn(number++);
  await turn(number);
}

async function socketIo(adapterOn) {
  const { Server } = require("socket.io");
  const sides = [];
  for (const port of [portA, portB]) {
    const web = http.createServer();
    const server = new Server(web, { adapter: await adapterOn(urlOf(port)) });
    server.on("connection", (socket) => socket.join("match"));
    const socket = require("socket.io-client").io(`http://127.0.0.1:${await listen(web)}`, {
      transports: ["websocket"],
    });
    const [side, heard] = [sides.length, []];
    socket.on("score", (from, score) => from !== side && heard.push(score));
    socket.on("ready?", (answer) => answer(side));
    await once(socket, "connect");
    sides.push({ side, server, heard });
  }
  // The adapters do not say when they have subscribed.
  for (const [{ side, server }, other] of [sides, [...sides].reverse()]) {
    while (!other.heard.length) {
      server.to("match").emit("score", side, "hello");
      await sleep(20);
    }
    server.to("match").emit("score", side, "last hello");
    await until(() => other.heard.includes("last hello"));
  }
  for (const { heard } of sides) heard.length = 0;

  await play(async (turn) => {
    const scores = Array.from({ length: 20 }, (_, i) => `${turn}:${i}`);
    for (const { side, server } of sides) scores.forEach((score) => server.to("match").emit("score", side, score));
    for (const { heard } of sides) {
      await until(() => heard.length >= scores.length);
      assert.deepEqual(heard.splice(0), scores);
    }
    // These wait for as many answers as PUBSUB counts servers.
    const { server } = sides[turn % 2];
    assert.equal((await server.in("match").fetchSockets()).length, 2);
    assert.deepEqual((await server.timeout(5000).emitWithAck("ready?")).sort(), [0, 1]);
    await sleep(10);
  });
}

const apps = {
  "socket.io"() {
    const Redis = require("ioredis");
    return socketIo((url) => require("@socket.io/redis-adapter").createAdapter(new Redis(url), new Redis(url)));
  },

  "sharded socket.io"() {
    const connect = (url) => require("redis").createClient({ url }).connect();
    return socketIo(async (url) =>
      require("@socket.io/redis-adapter").createShardedAdapter(await connect(url), await connect(url)),
    );
  },

  // A process can hold only one.
  async "colyseus server"() {
    const { Server, Room } = require("@colyseus/core");
    const { WebSocketTransport } = require("@colyseus/ws-transport");
    const { RedisPresence } = require("@colyseus/redis-presence");
    const { RedisDriver } = require("@colyseus/redis-driver");
    class Duel extends Room {
      onCreate() {
        this.maxClients = 2;
        this.onMessage("hit", (_, hit) => this.broadcast("hit", hit));
      }
    }
    const probe = http.createServer();
    const port = await listen(probe);
    await once(probe.close(), "close");
    const server = new Server({
      greet: false,
      transport: new WebSocketTransport(),
      presence: new RedisPresence(urlOf(portA)),
      driver: new RedisDriver(urlOf(portA)),
      publicAddress: `127.0.0.1:${port}`,
    });
    server.define("duel", Duel).filterBy(["turn"]);
    await server.listen(port, "127.0.0.1");
    process.on("disconnect", () => process.exit(0)).send(port);
    await new Promise(() => {});
  },

  async colyseus() {
    const { Client } = require("@colyseus/sdk");
    const clients = [];
    for (const port of [portA, portB]) {
      const server = fork(__filename, ["colyseus server", port, "", password]);
      server.on("exit", (code) => assert.fail(`a server has ended with ${code}`));
      clients.push(new Client(`ws://127.0.0.1:${(await once(server, "message"))[0]}`));
    }
    // The players of each duel come through different servers, so one server must book a seat with the other.
    await play(async (turn) => {
      const rooms = [];
      for (const client of [...clients, ...clients]) rooms.push(await client.joinOrCreate("duel", { turn }));
      assert.deepEqual(
        rooms.map((room) => rooms.findIndex((first) => first.roomId === room.roomId)),
        [0, 0, 2, 2],
      );
      let hits = 0;
      for (const room of rooms) room.onMessage("hit", () => hits++);
      for (const room of rooms) room.send("hit", turn);
      await until(() => hits === 2 * rooms.length);
      await Promise.all(rooms.map((room) => room.leave()));
    });
  },
};

apps[app]().then(() => process.exit(0));
