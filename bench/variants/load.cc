// load ip:port clients depth spread write_percent value_bytes per_s  (until stdin closes)
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <unistd.h>
#include <fcntl.h>
#include <chrono>
#include <csignal>
#include <random>
#include <string>
#include <vector>
using namespace std;
double now(){return chrono::duration<double>(chrono::steady_clock::now().time_since_epoch()).count();}
struct C{int fd=-1,due=0;string addr,out,in;size_t sent=0;double at=0,next=0,first=0;bool moved=false;};
int main(int,char**v){signal(SIGPIPE,SIG_IGN);int n=atoi(v[2]),depth=atoi(v[3]),spread=atoi(v[4]),wp=atoi(v[5]),vb=atoi(v[6]);double rate=atof(v[7]),period=rate?n*depth/rate:0;
 mt19937 r(getpid());string noise(1<<20,0);for(auto&c:noise)c=r();int ep=epoll_create1(0);vector<C>cs(n);long done=0,closed=0,err=0;double longest=0,when=0,gap=0,t0=now();
 epoll_event e{EPOLLIN,{.u32=~0u}};epoll_ctl(ep,EPOLL_CTL_ADD,0,&e);
 auto dial=[&](int i){C&c=cs[i];if(c.fd>=0)close(c.fd);c.fd=socket(AF_INET,SOCK_STREAM,0);size_t p=c.addr.rfind(':');sockaddr_in a{AF_INET,htons(stoi(c.addr.substr(p+1)))};inet_pton(AF_INET,c.addr.substr(0,p).c_str(),&a.sin_addr);connect(c.fd,(sockaddr*)&a,sizeof a);int one=1;setsockopt(c.fd,IPPROTO_TCP,TCP_NODELAY,&one,4);fcntl(c.fd,F_SETFL,O_NONBLOCK);epoll_event e{EPOLLIN|EPOLLOUT|EPOLLET,{.u32=(unsigned)i}};epoll_ctl(ep,EPOLL_CTL_ADD,c.fd,&e);c.in.clear();c.out.clear();c.sent=0;c.due=0;c.moved=false;};
 auto bulk=[](string&o,string_view s){o+="$"+to_string(s.size())+"\r\n";o+=s;o+="\r\n";};
 auto push=[&](C&c){while(c.sent<c.out.size()){ssize_t w=write(c.fd,c.out.data()+c.sent,c.out.size()-c.sent);if(w<=0)break;c.sent+=w;}};
 for(int i=0;i<n;i++){cs[i].addr=v[1];cs[i].next=t0+period*i/n;dial(i);}
 for(;;){double t=now();for(C&c:cs)if(!c.due&&t>=c.next){c.out.clear();c.sent=0;c.first=c.at=t;c.next=t+period;c.due=depth;for(int k=0;k<depth;k++){string key=to_string(r()%spread);if(int(r()%100)<wp){key=to_string(r()%min(spread,16));c.out+="*4\r\n";bulk(c.out,"SETRANGE");bulk(c.out,key);bulk(c.out,"0");bulk(c.out,string_view(noise).substr(r()%1000000,vb));}else{c.out+="*4\r\n";bulk(c.out,"GETRANGE");bulk(c.out,key);bulk(c.out,"0");bulk(c.out,to_string(vb-1));}}push(c);}
  epoll_event ev[256];int m=epoll_wait(ep,ev,256,1);t=now();
  for(int k=0;k<m;k++){unsigned i=ev[k].data.u32;if(i==~0u){printf("{\"per_s\":%.0f,\"longest\":%.3f,\"at\":%.1f,\"gap\":%.3f,\"closed\":%ld,\"err\":%ld}\n",done/(t-t0),longest,when-t0-1,gap,closed,err);return 0;}
   C&c=cs[i];push(c);static char b[1<<18];ssize_t g;while((g=read(c.fd,b,sizeof b))>0)c.in.append(b,g);bool eof=g==0||errno!=EAGAIN;size_t p=0;
   while(c.due){size_t l=c.in.find("\r\n",p);if(l==string::npos)break;size_t end=l+2;if(c.in[p]=='$')end+=atoi(&c.in[p+1])+2;if(end>c.in.size())break;
    if(!c.in.compare(p,6,"-MOVED")){size_t s=c.in.rfind(' ',l);c.addr=c.in.substr(s+1,l-s-1);c.moved=true;}else if(c.in[p]=='-')err++;else done++;p=end;c.due--;gap=max(gap,t-c.first);c.first=t;if(t-c.at>longest)longest=t-c.at,when=c.at;}
   c.in.erase(0,p);if(!c.due&&c.moved)dial(i);else if(eof){closed+=c.due>0;dial(i);c.next=t+.1;}}}}
