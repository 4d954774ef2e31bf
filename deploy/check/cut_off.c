// Preloaded into a validator. While the file CUT_WHILE exists, it hears nobody but those who ask for its metrics.
#define _GNU_SOURCE
#include <errno.h>
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>

static int is_link(int socket) {
    struct sockaddr_in own;
    socklen_t size = sizeof own;
    if (getsockname(socket, (struct sockaddr *)&own, &size) != 0 || own.sin_family != AF_INET) return 0;
    return ntohs(own.sin_port) < 7500 || ntohs(own.sin_port) >= 7600;
}

ssize_t recv(int socket, void *buffer, size_t size, int flags) {
    if (access(getenv("CUT_WHILE"), F_OK) == 0 && is_link(socket)) {
        errno = ECONNRESET;
        return -1;
    }
    return recvfrom(socket, buffer, size, flags, NULL, NULL);
}
