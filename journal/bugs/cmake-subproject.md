# `cmake-subproject`

**Found by** an independent test of the library, as was `game-under-valgrind`.

**How it showed.** FetchContent failed with g++ 12, and a game died under valgrind.

**Cause.** The library was built with the game's compiler and flags. Valgrind 3.19 knows neither clang's DWARF 5 nor `epoll_pwait2`.

**Fix.** The library has a build of its own. [Building the client into a game](../building-into-a-game.md) has the reasons.

**Cost.** The game's build machine needs clang 19, and cannot cross-compile.

**Tests.** Both scripts. The first takes minutes, so CI runs `games-flags-reach-the-library` in its place.
