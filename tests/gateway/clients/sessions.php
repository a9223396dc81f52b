<?php
// sessions.php PORT PASSWORD STOP_FILE: counts visits in a locked session until the file appears.
[, $port, $password, $stopFile] = $argv;
set_error_handler(fn($level, $message) => throw new ErrorException($message));
ini_set('session.save_handler', 'redis');
ini_set('session.save_path', "tcp://127.0.0.1:$port?auth=$password");
ini_set('session.use_cookies', '0');
ini_set('session.cache_limiter', '');
ini_set('redis.session.locking_enabled', '1');

for ($visits = 0, $last = false; !$last; $visits++) {
    clearstatcache();
    $last = file_exists($stopFile);
    session_id('player7');
    session_start();
    if (($_SESSION['visits'] ?? 0) !== $visits) throw new Exception("visit $visits was not stored");
    $_SESSION['visits'] = $visits + 1;
    // If this did not release the lock, the next start would fail to take it.
    session_write_close();
    if ($visits === 1) fwrite(STDOUT, "running\n");
}
